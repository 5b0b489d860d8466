# K28: writes outran a transfer with small pages

- **Found by:** the simulator, in 1 of 100,000 seeds.
- **Cause:** A page grew only 16 times.
- **Fix:** A page of any size grows to 2 MiB. A lagging copy exceeds `transfer-rate` by that factor.
- **Open:** Writes above 2 MiB for each allowed page still win. Only slowing the writers or ignoring the setting would end that.
- **Tests:** `SmallPageScenarioTest`; `OutrunTransferScenarioTest` is expected to fail.
