//! Runs the Rust rules natively. `ProcessOracle.java` describes the protocol.

use std::io::{self, BufReader, Read, Write};
use tenant_rules::Context;

/// A rule, and the steps of its tenant's `mix_for_tenant`.
struct Module {
    on_message: fn(&mut Context),
    steps: Vec<(fn(u64, u64) -> u64, u64)>,
}

fn parse_module(text: &str) -> Module {
    let mut lines = text.lines();
    let on_message = match lines.next().expect("the rule is missing") {
        "battery_health" => tenant_rules::battery_health::on_message,
        "collision_risk" => tenant_rules::collision_risk::on_message,
        "heat_map" => tenant_rules::heat_map::on_message,
        "idling" => tenant_rules::idling::on_message,
        "service_plan" => tenant_rules::service_plan::on_message,
        "tolls" => tenant_rules::tolls::on_message,
        name => panic!("unknown rule {name}"),
    };
    let parse_step = |line: &str| {
        let (name, operand) = line.split_once(' ').expect("the operand is missing");
        let operation: fn(u64, u64) -> u64 = match name {
            "ADD" => u64::wrapping_add,
            "MULTIPLY" => u64::wrapping_mul,
            "XOR" => |value, operand| value ^ operand,
            "XOR_SHIFTED" => |value, operand| value ^ (value >> (operand % 64)),
            "ROTATE" => |value, operand| value.rotate_left((operand % 64) as u32),
            _ => panic!("unknown operation {name}"),
        };
        (operation, operand.parse().expect("invalid operand"))
    };
    Module {
        on_message,
        steps: lines.map(parse_step).collect(),
    }
}

fn append_frame(answer: &mut Vec<u8>, frame_type: u8, bytes: &[u8]) {
    answer.push(frame_type);
    answer.extend((bytes.len() as u32).to_be_bytes());
    answer.extend(bytes);
}

fn main() -> io::Result<()> {
    let mut requests = BufReader::with_capacity(1 << 16, io::stdin().lock());
    let mut module = None;
    let mut key = String::new();
    let (mut state, mut answer) = (Vec::new(), Vec::new());
    let mut header = [0; 5];
    while requests.read_exact(&mut header).is_ok() {
        let [frame_type, size @ ..] = header;
        let mut bytes = vec![0; u32::from_be_bytes(size) as usize];
        requests.read_exact(&mut bytes)?;
        match frame_type {
            b'M' => module = Some(parse_module(&String::from_utf8_lossy(&bytes))),
            b'K' => key = String::from_utf8_lossy(&bytes).into_owned(),
            b'I' => {
                let Module { on_message, steps } = module.as_ref().expect("there is no module");
                let mix = |value| {
                    steps.iter().fold(value, |value, (operation, operand)| {
                        operation(value, *operand)
                    })
                };
                let mut context = Context {
                    key: &key,
                    input: &bytes,
                    state,
                    outputs: Vec::new(),
                    mix: &mix,
                };
                on_message(&mut context);
                context
                    .outputs
                    .iter()
                    .for_each(|output| append_frame(&mut answer, b'O', output));
                state = context.state;
            }
            _ => {
                append_frame(&mut answer, b'S', &std::mem::take(&mut state));
                io::stdout().write_all(&std::mem::take(&mut answer))?;
                io::stdout().flush()?;
            }
        }
    }
    Ok(())
}
