# G3: excess reads

An earlier review by a model found that reads took over 10 s under thousands of cold opens a second. In the simulator, the client's [overload limit](overload.md) refuses the excess, a quarter of the reads succeed at the disk's rate, and appends go on (`ReadOverloadScenarioTest`). Refusing reads that had waited 5 s at the server changed nothing there, and was dropped. The case was not confirmed on real processes.
