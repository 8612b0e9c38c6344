//! The guest of one Rust rule of the `tenants` workload. `build-tenant-guests.sh` writes `target/rule.rs`.

include!("target/rule.rs");

extern "C" {
    /// Defined in `tenant_mix.c`, and replaced for each tenant.
    fn mix_for_tenant(value: u64) -> u64;
}

pawl::export_callbacks! {
    on_message() = handle_message;
}

fn handle_message() {
    let mut state = vec![0; pawl::state::size()];
    pawl::state::read(0, &mut state);
    let mut context = tenant_rules::Context {
        key: &pawl::read_key(),
        input: &pawl::read_input(),
        state,
        outputs: Vec::new(),
        // SAFETY: the function is arithmetic on its argument.
        mix: &|value| unsafe { mix_for_tenant(value) },
    };
    on_message(&mut context);
    pawl::state::resize(context.state.len());
    pawl::state::write(0, &context.state);
    context.outputs.iter().for_each(pawl::emit);
}
