// Numbers each key's messages, and reports a key that is silent for a minute.

import "./globals";

const SILENCE_TIMER_ID = 1;
const SILENCE_TIMEOUT_MILLIS = 60_000;

export interface State {
  messageCount?: number;
}

export function onMessage(message: Message, context: Context<State>): void {
  if (message.text() === "") throw new Error("the payload is empty");
  if (context.state.messageCount === undefined) console.log("first message");
  context.state.messageCount = (context.state.messageCount ?? 0) + 1;

  context.emit({ message: context.state.messageCount });
  context.setTimer(SILENCE_TIMER_ID, Date.now() + SILENCE_TIMEOUT_MILLIS);
}

export function onTimer(id: number, context: Context<State>): void {
  context.emit({ silent: context.key });
}
