# The dashboard omits volumes

A model that reviewed the dashboard saw none of 4 unavailable volumes among 90 degraded ones, "None." after the controller
had died, and no `db` beside `app-db0` to `app-db59`. Upper case, zones and racks found nothing.

**Cause.** The page showed the first 50 names of one query, and skipped that query if its last summary, however old, was healthy.

**Fix.** A second query puts the unavailable volumes or the exact name first. The query is skipped only if the latest sample is
known and healthy. Each state has its chart. The leader's filter ignores case, and `volume list --name` applies the exact one itself.

**Tests.** `test_unavailable_volumes_precede_degraded_ones_and_have_their_own_chart`,
`test_search_lists_the_exact_name_first_and_finds_zones`, `test_page_follows_a_controller_through_its_death_and_restart`.
