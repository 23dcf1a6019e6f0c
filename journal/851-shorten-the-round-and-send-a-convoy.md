# Shorten the round to 150 ms, and send a leader's batches in one message

This changes [195](195-give-each-leader-a-turn-in-every-round.md).
