# K49: `OverloadGuardTest` had a raised bound

- **Found by:** a review of the test history (a model).
- **No bug:** The bound follows a documented change of policy. A [review](overload.md) had already restored its strictness after the first rejection.
