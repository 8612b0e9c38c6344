//! Numbers each key's messages, and reports a key that is silent for a minute.
//! The state is the message count, a little-endian `u32`.

use pawl::state;

const SILENCE_TIMER_ID: i32 = 1;
const SILENCE_TIMEOUT_MILLIS: i64 = 60_000;

pawl::export_callbacks! {
    on_message() = count_message;
    on_timer(id) = report_silence;
}

fn count_message() {
    let payload = pawl::read_input();
    assert!(!payload.is_empty(), "the payload is empty");
    if state::size() == 0 {
        pawl::log("first message");
        state::resize(size_of::<u32>());
    }
    let mut bytes = [0; size_of::<u32>()];
    state::read(0, &mut bytes);
    let message_count = u32::from_le_bytes(bytes) + 1;
    state::write(0, &message_count.to_le_bytes());

    pawl::emit(format!("message {message_count}"));
    pawl::set_timer(SILENCE_TIMER_ID, pawl::now_millis() + SILENCE_TIMEOUT_MILLIS);
}

fn report_silence(_id: i32) {
    pawl::emit(format!("{} is silent", pawl::read_key()));
}
