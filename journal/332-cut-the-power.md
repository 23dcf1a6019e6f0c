# Cut the power

## The question

Is every acknowledged sample still there after machines lose their power under load, in a split and in an upgrade? A killed process leaves its unsynced writes in the page cache, so one machine cannot show this.
Three machines of two cores for the stores, and one for the query nodes and the client, are the fewest that can.
