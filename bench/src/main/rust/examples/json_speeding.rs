//! Counts violations of a speed limit. The input is an untyped `serde_json::Value`.

use json_guests::{emit_alert, read_state, update_digest, write_state};
use serde::{Deserialize, Serialize};
use serde_json::{json, Value};

const LIMIT_KPH: u64 = 120;

#[derive(Default, Serialize, Deserialize)]
struct State {
    digest: u64,
    violation_count: u32,
}

pawl::export_callbacks! {
    on_message() = check_speed;
}

fn check_speed() {
    let report: Value = serde_json::from_slice(&pawl::read_input()).expect("invalid report");
    let mut state: State = read_state()
        .map(|bytes| bincode::deserialize(&bytes).expect("invalid state"))
        .unwrap_or_default();
    update_digest(
        &mut state.digest,
        report["time"].as_u64().expect("time is missing"),
    );
    if report["speed_kph"]
        .as_u64()
        .is_some_and(|speed_kph| speed_kph > LIMIT_KPH)
    {
        state.violation_count += 1;
        let alert = json!({"alert": "speeding", "count": state.violation_count, "speed_kph": report["speed_kph"]});
        emit_alert(
            &alert,
            report["sent_at"].as_i64().expect("sent_at is missing"),
        );
    }
    write_state(&bincode::serialize(&state).unwrap());
}
