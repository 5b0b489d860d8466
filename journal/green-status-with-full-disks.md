# The status was green while every append was refused

- **Found by:** an independent tester (a model).
- **Symptom:** With full disks, the dashboard and `admin status` showed a healthy cluster.
- **Cause:** Both showed only what the controllers know, and a full server stays a member.
- **Fix:** A server's state has `disk-full` or `index-full` if any of its partitions reports that, from metrics that the report already fetched. The dashboard is then red, and the command prints a line.
- **Tests:** `FullDiskReportScenarioTest`, `dashboard-capacity.test.ts`.
