# The API reported an existing attachment and a volume as absent

**Found by** the model that tested the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| After the controllers had restarted, a repeated attach at a stopped gateway got 404, which a caller must not retry | Controllers keep gateways only in memory | If the volume's table names the gateway, the answer is 503. The URI needs the gateway's address, which is unknown until it starts |
| The list omitted a volume named `imported-` and its own identifier | The API recognized an import by its name | The leader marks a user's volume with such a name |

**Cost.** An attach at an unknown gateway asks the primary once before it fails.

**Tests.** `test_repeated_attach_at_a_stopped_gateway_is_not_reported_as_absent` and `test_api_lists_a_volume_with_the_name_of_an_import`.
