//! Finds shocks, and the dominant vibration in a sliding window of accelerations. The state is bincode.

use crate::{round, Context, Random, Report};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::f64::consts::TAU;

const FREQUENCY_COUNT: usize = 6;

#[derive(Serialize, Deserialize)]
struct State {
    checksum: u64,
    magnitudes: VecDeque<f64>,
    powers: [f64; FREQUENCY_COUNT],
    driver: String,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Alert<'a> {
    Shock {
        driver: &'a str,
        peak_g: f64,
        standard_score: f64,
        dominant_bin: usize,
    },
    PossibleCollision {
        driver: &'a str,
        peak_g: f64,
        speed_kph: f64,
        heading: u16,
    },
}

/// The Goertzel algorithm.
fn get_power(samples: &VecDeque<f64>, bin: usize) -> f64 {
    let coefficient = round(2.0 * (TAU * bin as f64 / samples.len() as f64).cos(), 6);
    let (last, previous) = samples.iter().fold((0.0, 0.0), |(last, previous), sample| {
        (sample + coefficient * last - previous, last)
    });
    last * last + previous * previous - coefficient * last * previous
}

pub fn on_message(context: &mut Context) {
    let report: Report = context.parse_input();
    let mut state = context.load_bincode().unwrap_or_else(|| {
        let mut random = Random(report.id);
        let magnitudes = (0..context.get_setting(96, 160))
            .map(|_| random.draw(0.0, 0.3))
            .collect();
        State {
            checksum: 0,
            magnitudes,
            powers: [0.0; FREQUENCY_COUNT],
            driver: String::new(),
        }
    });
    context.update_checksum(&mut state.checksum, report.id);
    state.driver.clone_from(&report.driver.id);

    let mut peak_g = 0_f64;
    for [forward, lateral] in report.motion.iter().flat_map(|motion| &motion.g) {
        let magnitude = (forward * forward + lateral * lateral).sqrt();
        peak_g = peak_g.max(magnitude);
        state.magnitudes.pop_front();
        state.magnitudes.push_back(magnitude);
    }
    state.powers = std::array::from_fn(|index| get_power(&state.magnitudes, 2 + 3 * index));

    if peak_g > 0.45 {
        let count = state.magnitudes.len() as f64;
        let mean = state.magnitudes.iter().sum::<f64>() / count;
        let variance = state
            .magnitudes
            .iter()
            .map(|value| (value - mean) * (value - mean))
            .sum::<f64>()
            / count;
        let (driver, position) = (state.driver.as_str(), &report.position);
        let alert = if peak_g > 0.75 {
            Alert::PossibleCollision {
                driver,
                peak_g: round(peak_g, 2),
                speed_kph: position.speed_kph,
                heading: position.heading,
            }
        } else {
            Alert::Shock {
                driver,
                peak_g: round(peak_g, 2),
                standard_score: round((peak_g - mean) / variance.sqrt(), 2),
                dominant_bin: (0..FREQUENCY_COUNT)
                    .max_by(|&a, &b| state.powers[a].total_cmp(&state.powers[b]))
                    .unwrap_or(0),
            }
        };
        context.emit(alert, &report.trace);
    }
    context.save_bincode(&state);
}
