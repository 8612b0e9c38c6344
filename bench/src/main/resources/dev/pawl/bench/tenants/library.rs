//! The Rust rules of the `tenants` workload. The guests and the native oracle both link this crate.

#[path = "profiled/battery_health.rs"]
pub mod battery_health;
#[path = "never-profiled/collision_risk.rs"]
pub mod collision_risk;
#[path = "profiled/heat_map.rs"]
pub mod heat_map;
#[path = "profiled/idling.rs"]
pub mod idling;
#[path = "profiled/service_plan.rs"]
pub mod service_plan;
#[path = "never-profiled/tolls.rs"]
pub mod tolls;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const REPORT_INTERVAL_SECONDS: i64 = 30;

/// One callback's view of its instance.
pub struct Context<'a> {
    pub key: &'a str,
    pub input: &'a [u8],
    /// Empty for a new instance.
    pub state: Vec<u8>,
    pub outputs: Vec<Vec<u8>>,
    /// The function that differs between tenants.
    pub mix: &'a dyn Fn(u64) -> u64,
}

#[derive(Serialize)]
struct Output<'a, T> {
    vehicle: &'a str,
    alert: T,
    trace: &'a str,
}

impl Context<'_> {
    pub fn parse_input<T: DeserializeOwned>(&self) -> T {
        serde_json::from_slice(self.input).expect("the input is not a report")
    }

    pub fn load_json<T: DeserializeOwned>(&self) -> Option<T> {
        (!self.state.is_empty())
            .then(|| serde_json::from_slice(&self.state).expect("invalid state"))
    }

    pub fn save_json(&mut self, state: &impl Serialize) {
        self.state = serde_json::to_vec(state).expect("the state has no JSON form");
    }

    pub fn load_bincode<T: DeserializeOwned>(&self) -> Option<T> {
        (!self.state.is_empty()).then(|| bincode::deserialize(&self.state).expect("invalid state"))
    }

    pub fn save_bincode(&mut self, state: &impl Serialize) {
        self.state = bincode::serialize(state).expect("the state has no bincode form");
    }

    pub fn emit(&mut self, alert: impl Serialize, trace: &str) {
        let output = Output {
            vehicle: self.key,
            alert,
            trace,
        };
        self.outputs
            .push(serde_json::to_vec(&output).expect("the alert has no JSON form"));
    }

    /// Returns this tenant's value of a setting, from `min` to `max`.
    pub fn get_setting(&self, min: u64, max: u64) -> u64 {
        min + ((self.mix)(min ^ max << 32) >> 20) % (max - min + 1)
    }

    /// Folds a report's id into a checksum that shows a lost, repeated or reordered message.
    pub fn update_checksum(&self, checksum: &mut u64, report_id: u32) {
        *checksum = (self.mix)(
            (*checksum ^ u64::from(report_id))
                .wrapping_mul(0x9e3779b97f4a7c15)
                .rotate_left(29),
        );
    }
}

#[derive(Deserialize)]
pub struct Report {
    pub id: u32,
    pub time: String,
    pub position: Position,
    pub engine: Engine,
    pub driver: Driver,
    pub road: Option<Road>,
    pub motion: Option<Motion>,
    #[serde(default)]
    pub faults: Vec<String>,
    pub trace: String,
}

#[derive(Deserialize)]
pub struct Position {
    pub lat: f64,
    pub lon: f64,
    pub heading: u16,
    pub speed_kph: f64,
}

#[derive(Deserialize)]
pub struct Engine {
    pub running: bool,
    pub rpm: u32,
    pub fuel_pct: f64,
    pub coolant_c: f64,
    pub battery_v: f64,
    pub odometer_km: f64,
}

#[derive(Deserialize)]
pub struct Driver {
    pub id: String,
    pub duty: String,
}

#[derive(Deserialize)]
pub struct Road {
    pub name: String,
    pub limit_kph: u32,
}

#[derive(Deserialize)]
pub struct Motion {
    pub g: Vec<[f64; 2]>,
}

/// Converts `2027-01-04T08:15:30Z` to seconds since the Unix epoch.
pub fn parse_time(text: &str) -> i64 {
    let fields: Vec<i64> = text
        .split(['-', 'T', ':', 'Z'])
        .take(6)
        .map(|field| field.parse().expect("invalid time"))
        .collect();
    let (year, month) = if fields[1] <= 2 {
        (fields[0] - 1, fields[1] + 9)
    } else {
        (fields[0], fields[1] - 3)
    };
    let days = year * 365 + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5 + fields[2]
        - 719_469;
    days * 86_400 + fields[3] * 3_600 + fields[4] * 60 + fields[5]
}

/// Math libraries differ in the last bit, so rules round what they store or emit.
pub fn round(value: f64, digit_count: u32) -> f64 {
    let scale = f64::from(10_u32.pow(digit_count));
    (value * scale).round() / scale + 0.0
}

pub fn get_distance_meters(from: (f64, f64), to: (f64, f64)) -> f64 {
    let lat_sine = ((to.0 - from.0).to_radians() / 2.0).sin();
    let lon_sine = ((to.1 - from.1).to_radians() / 2.0).sin();
    let haversine = lat_sine * lat_sine
        + from.0.to_radians().cos() * to.0.to_radians().cos() * lon_sine * lon_sine;
    (12_742_000.0 * haversine.sqrt().asin()).round()
}

/// Invents the past of a new instance, so that its state has its full size at once.
pub struct Random(pub u32);

impl Random {
    pub fn draw(&mut self, min: f64, max: f64) -> f64 {
        self.0 = self.0.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        min + f64::from(self.0 >> 8) / f64::from(1 << 24) * (max - min)
    }
}
