//! What the benchmark needs from each guest of the `json` workload. The guests are in `examples/`.

extern "C" {
    /// Defined in `tenant_mix.c`, and replaced for each tenant.
    fn mix_for_tenant(digest: u64) -> u64;
}

/// Folds a report's time into a digest that shows a lost, repeated or reordered message.
pub fn update_digest(digest: &mut u64, time: u64) {
    // SAFETY: the function is arithmetic on its argument.
    *digest = unsafe {
        mix_for_tenant(
            (*digest ^ time)
                .wrapping_mul(0x9e3779b97f4a7c15)
                .rotate_left(29),
        )
    };
}

/// Emits `alert` as JSON, followed by the send time from which its latency is measured.
pub fn emit_alert(alert: &impl serde::Serialize, sent_at: i64) {
    let mut output = serde_json::to_vec(alert).expect("the alert has no JSON form");
    output.extend(sent_at.to_le_bytes());
    pawl::emit(output);
}

/// Returns the whole state, or `None` for a new instance.
pub fn read_state() -> Option<Vec<u8>> {
    let mut bytes = vec![0; pawl::state::size()];
    pawl::state::read(0, &mut bytes);
    (!bytes.is_empty()).then_some(bytes)
}

/// Replaces the whole state.
pub fn write_state(bytes: &[u8]) {
    pawl::state::resize(bytes.len());
    pawl::state::write(0, bytes);
}
