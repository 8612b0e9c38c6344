# user/07: `config set` during its rollout does nothing

- **Found by:** An independent, model-run test that used the product as a first user would.
- **How it showed:** The command succeeded, while 183 of 200 keys kept the old configuration.
- **Cause:** It compared the configuration with the newest version's before it looked for a rollout.
- **Fix:** It is refused during every rollout. Promoting instead would give all keys a binary that the command does not name.
- **Cost and limits:** None.
- **Test:** `CommandsTest.configurationOfARunningRolloutCannotBeSet`.
