# guests/05: the fuel example raised a false alert after its upgrade

- **Found by** an independent, model-run test of the guests.
- **Showed as** `fuel_unexplained` with 23 liters, for a truck that drove 80 km between the last report before the deploy and the first after it.
- **Cause.** The conversion from 0.2.0 kept the expected level, but no odometer or time, so the first step explained no use.
- **Fix.** Both forms keep the old odometer, which counts 200 m modulo 65,536, and subtract that step's use, rounded up. Dropping the level was simpler, but would miss a theft across the upgrade. Only a state that 0.3.0 has converted, and so has no odometer, drops it.
  The other examples' conversions were read: `driver_fatigue` also skips its first step, which can only undercount, and marks its result as uncertain. The script also emitted a report's `clock_fault` before its fuel alert, unlike the binary, and now follows it.
- **Cost.** None. The layout is unchanged.
- **Test.** `stepAcrossTheUpgradeExplainsTheFuelOfItsDistance` and `bothFormsOrderTheAlertsOfOneReportAlike` in `DetectorExamplesTest`.
