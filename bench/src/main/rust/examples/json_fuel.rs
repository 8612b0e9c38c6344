//! Alerts when the fuel level falls below its recent mean. The `bincode` state holds a collection.

use json_guests::{emit_alert, read_state, update_digest, write_state};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const WINDOW_SIZE: usize = 8;
const THRESHOLD_LITERS: f64 = 20.0;

#[derive(Deserialize)]
struct Report {
    time: u64,
    fuel_l: Option<f64>,
    sent_at: i64,
    id: String,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    digest: u64,
    levels: VecDeque<f64>,
}

pawl::export_callbacks! {
    on_message() = check_level;
}

fn check_level() {
    let text = String::from_utf8(pawl::read_input()).expect("the payload is not UTF-8");
    let report: Report = serde_json::from_str(&text).expect("invalid report");
    let Some(level) = report.fuel_l else {
        return pawl::log(&format!("report {} has no fuel_l", report.id));
    };
    let mut state: State = read_state()
        .map(|bytes| bincode::deserialize(&bytes).expect("invalid state"))
        .unwrap_or_default();
    update_digest(&mut state.digest, report.time);
    if state.levels.len() == WINDOW_SIZE {
        state.levels.pop_front();
    }
    state.levels.push_back(level);
    let missing_liters = state.levels.iter().sum::<f64>() / state.levels.len() as f64 - level;
    if missing_liters > THRESHOLD_LITERS {
        emit_alert(
            &serde_json::json!({"alert": "fuel_drop", "liters": missing_liters as u32}),
            report.sent_at,
        );
    }
    write_state(&bincode::serialize(&state).unwrap());
}
