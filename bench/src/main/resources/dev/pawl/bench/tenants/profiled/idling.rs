//! Reports the start and the cost of idling. The input is an untyped `Value`, and the state is JSON.

use crate::{parse_time, round, Context};
use serde::{Deserialize, Serialize};
use serde_json::{json, Value};

#[derive(Serialize, Deserialize, PartialEq, Clone, Copy)]
#[serde(rename_all = "snake_case")]
enum Activity {
    Moving,
    Idling,
    Parked,
}

#[derive(Serialize, Deserialize)]
struct State {
    checksum: u64,
    activity: Activity,
    since: String,
    idle_seconds: i64,
    wasted_liters: f64,
}

fn classify(report: &Value) -> Activity {
    match (
        report["engine"]["running"].as_bool(),
        report["position"]["speed_kph"].as_f64(),
    ) {
        (Some(true), Some(speed_kph)) if speed_kph < 2.0 => Activity::Idling,
        (Some(true), _) => Activity::Moving,
        _ => Activity::Parked,
    }
}

pub fn on_message(context: &mut Context) {
    let report: Value = context.parse_input();
    let time = report["time"].as_str().expect("time is missing");
    let activity = classify(&report);
    let mut state = context.load_json().unwrap_or_else(|| State {
        checksum: 0,
        activity,
        since: time.to_owned(),
        idle_seconds: 0,
        wasted_liters: 0.0,
    });
    context.update_checksum(
        &mut state.checksum,
        report["id"].as_u64().expect("id is missing") as u32,
    );

    if activity != state.activity {
        let seconds = parse_time(time) - parse_time(&state.since);
        if state.activity == Activity::Idling {
            let liters_per_hour = context.get_setting(20, 40) as f64 / 10.0;
            state.idle_seconds += seconds;
            state.wasted_liters = round(
                state.wasted_liters + seconds as f64 / 3600.0 * liters_per_hour,
                3,
            );
        }
        let alert = json!({
            "type": "activity",
            "from": state.activity,
            "to": activity,
            "seconds": seconds,
            "driver": report["driver"],
            "road": report.pointer("/road/name"),
            "wasted_liters": state.wasted_liters,
        });
        context.emit(alert, report["trace"].as_str().expect("trace is missing"));
        state.activity = activity;
        state.since = time.to_owned();
    }
    context.save_json(&state);
}
