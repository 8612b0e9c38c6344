//! The depots' areas, from a GeoJSON configuration of polygons that each have a `name`.

use serde::Deserialize;
use std::sync::OnceLock;

/// Longitude and latitude.
type Point = [f64; 2];

#[derive(Deserialize)]
struct FeatureCollection {
    features: Vec<Feature>,
}

#[derive(Deserialize)]
struct Feature {
    properties: Properties,
    geometry: Polygon,
}

#[derive(Deserialize)]
struct Properties {
    name: String,
}

#[derive(Deserialize)]
struct Polygon {
    coordinates: Vec<Vec<Point>>,
}

static DEPOTS: OnceLock<FeatureCollection> = OnceLock::new();

pub fn load_depots() {
    DEPOTS.get_or_init(|| serde_json::from_slice(&pawl::read_config()).expect("invalid depots"));
}

/// Returns the name of the first depot that contains `point`.
pub fn find_depot(point: Point) -> Option<&'static str> {
    let mut depots = DEPOTS.get()?.features.iter();
    let depot = depots.find(|depot| depot.geometry.contains(point))?;
    Some(&depot.properties.name)
}

impl Polygon {
    /// A ray from an inner point crosses an odd number of edges.
    fn contains(&self, [x, y]: Point) -> bool {
        let edges = self.coordinates.iter().flat_map(|ring| ring.windows(2));
        let crossed_edges = edges.filter(|edge| {
            let ([x0, y0], [x1, y1]) = (edge[0], edge[1]);
            (y0 > y) != (y1 > y) && x < x0 + (y - y0) / (y1 - y0) * (x1 - x0)
        });
        crossed_edges.count() % 2 == 1
    }
}
