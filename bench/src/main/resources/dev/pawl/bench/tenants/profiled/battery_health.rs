//! Finds voltage sags against the median and spread of a sliding window. The state is JSON.

use crate::{parse_time, round, Context, Random, Report, REPORT_INTERVAL_SECONDS};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::VecDeque;

#[derive(Serialize, Deserialize)]
struct Sample {
    time: i64,
    volts: f64,
}

#[derive(Serialize, Deserialize)]
struct State {
    checksum: u64,
    samples: VecDeque<Sample>,
    sag_count: u32,
}

fn create_state(report: &Report, sample_count: i64) -> State {
    let mut random = Random(report.id);
    let now = parse_time(&report.time);
    let samples = (1..=sample_count)
        .rev()
        .map(|age| Sample {
            time: now - age * REPORT_INTERVAL_SECONDS,
            volts: round(random.draw(27.2, 28.2), 2),
        })
        .collect();
    State {
        checksum: 0,
        samples,
        sag_count: 0,
    }
}

fn get_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

pub fn on_message(context: &mut Context) {
    let report: Report = context.parse_input();
    let sample_count = context.get_setting(16, 28) as i64;
    let mut state = context
        .load_json()
        .unwrap_or_else(|| create_state(&report, sample_count));
    context.update_checksum(&mut state.checksum, report.id);

    let volts = report.engine.battery_v;
    let median = get_median(state.samples.iter().map(|sample| sample.volts).collect());
    let spread = get_median(
        state
            .samples
            .iter()
            .map(|sample| (sample.volts - median).abs())
            .collect(),
    );
    let now = parse_time(&report.time);
    state.samples.push_back(Sample { time: now, volts });
    state
        .samples
        .retain(|sample| now - sample.time < sample_count * REPORT_INTERVAL_SECONDS);

    if median - volts > (4.0 * spread).max(1.5) {
        state.sag_count += 1;
        let cause = if report.engine.running {
            "alternator"
        } else {
            "battery"
        };
        let text = format!(
            "{volts:.1} V is {:.1} V below the median; check the {cause}",
            median - volts
        );
        context.emit(
            json!({"type": "voltage_sag", "text": text, "count": state.sag_count}),
            &report.trace,
        );
    }
    context.save_json(&state);
}
