//! Counts visits to grid cells, and reports a vehicle that is far from its usual ones. The state is bincode.

use crate::{get_distance_meters, parse_time, round, Context, Random, Report};
use serde::{Deserialize, Serialize};
use serde_json::json;

const CELLS_PER_DEGREE: f64 = 200.0;

#[derive(Serialize, Deserialize)]
struct Cell {
    row: i32,
    column: i32,
    visit_count: u32,
    mean_kph: f32,
    last_seen: i64,
}

#[derive(Serialize, Deserialize)]
struct State {
    checksum: u64,
    cells: Vec<Cell>,
}

fn locate(lat: f64, lon: f64) -> (i32, i32) {
    (
        (lat * CELLS_PER_DEGREE).floor() as i32,
        (lon * CELLS_PER_DEGREE).floor() as i32,
    )
}

fn create_state(report: &Report, cell_count: u64) -> State {
    let mut random = Random(report.id);
    let now = parse_time(&report.time);
    let create_cell = |_| {
        let (row, column) = locate(random.draw(53.32, 53.48), random.draw(-3.08, -2.82));
        Cell {
            row,
            column,
            visit_count: random.draw(1.0, 30.0) as u32,
            mean_kph: random.draw(10.0, 80.0) as f32,
            last_seen: now - random.draw(600.0, 900_000.0) as i64,
        }
    };
    State {
        checksum: 0,
        cells: (0..cell_count).map(create_cell).collect(),
    }
}

pub fn on_message(context: &mut Context) {
    let report: Report = context.parse_input();
    let mut state = context
        .load_bincode()
        .unwrap_or_else(|| create_state(&report, context.get_setting(200, 330)));
    context.update_checksum(&mut state.checksum, report.id);
    let now = parse_time(&report.time);
    let position = &report.position;
    let (row, column) = locate(position.lat, position.lon);
    let speed_kph = position.speed_kph as f32;

    if let Some(cell) = state
        .cells
        .iter_mut()
        .find(|cell| (cell.row, cell.column) == (row, column))
    {
        cell.visit_count += 1;
        cell.mean_kph += (speed_kph - cell.mean_kph) / cell.visit_count as f32;
        cell.last_seen = now;
    } else {
        let neighbors: Vec<&Cell> = state
            .cells
            .iter()
            .filter(|cell| (cell.row - row).abs() <= 2 && (cell.column - column).abs() <= 2)
            .collect();
        let usual_kph =
            neighbors.iter().map(|cell| cell.mean_kph).sum::<f32>() / neighbors.len().max(1) as f32;
        if speed_kph > usual_kph + 10.0 {
            let home = state
                .cells
                .iter()
                .max_by_key(|cell| cell.visit_count)
                .expect("the state has no cell");
            let center = (
                f64::from(home.row) / CELLS_PER_DEGREE,
                f64::from(home.column) / CELLS_PER_DEGREE,
            );
            let alert = json!({
                "type": "fast_in_unfamiliar_area",
                "cell": format!("{row}/{column}"),
                "usual_kph": round(f64::from(usual_kph), 1),
                "meters_from_home": get_distance_meters(center, (position.lat, position.lon)),
            });
            context.emit(alert, &report.trace);
        }
        let oldest = state
            .cells
            .iter_mut()
            .min_by_key(|cell| cell.last_seen)
            .expect("the state has no cell");
        *oldest = Cell {
            row,
            column,
            visit_count: 1,
            mean_kph: speed_kph,
            last_seen: now,
        };
    }
    context.save_bincode(&state);
}
