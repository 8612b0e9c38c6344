// Numbers each key's messages, and reports a key that is silent for a minute.

const SILENCE_TIMER_ID = 1;
const SILENCE_TIMEOUT_MILLIS = 60_000;

/**
 * @param {Message} message
 * @param {Context<{ messageCount?: number }>} context
 */
export function onMessage(message, context) {
  if (message.text() === "") throw new Error("the payload is empty");
  if (context.state.messageCount === undefined) console.log("first message");
  context.state.messageCount = (context.state.messageCount ?? 0) + 1;

  context.emit({ message: context.state.messageCount });
  context.setTimer(SILENCE_TIMER_ID, Date.now() + SILENCE_TIMEOUT_MILLIS);
}

/**
 * @param {number} id
 * @param {Context} context
 */
export function onTimer(id, context) {
  context.emit({ silent: context.key });
}
