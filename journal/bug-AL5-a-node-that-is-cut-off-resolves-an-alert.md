# AL5: A node that was cut off resolved an alert that was firing again

Found by a model that tested rules, on 0.2.0.

- **How it showed:** A node that was cut off resolved an alert that was firing again.
- **Cause:** It repeated old ends each minute.
- **Fix:** A node that cannot evaluate repeats no end that it has sent.
- **Cost:** If that one notification is lost, the alert expires in Alertmanager.
- **Test:** `TestANodeThatIsCutOffRepeatsNoEnd`.
