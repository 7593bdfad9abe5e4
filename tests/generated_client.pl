#!/usr/bin/perl
# Usage: generated_client.pl API_JSON
#
# A client that OpenAPI::Client generates from the daemon's description. For each input line
# [OPERATION_ID, PARAMETERS, BODY], it prints the line [METHOD, PATH, STATUS, BODY].
use Mojo::Base -strict;
use Mojo::File qw(path);
use Mojo::JSON qw(decode_json encode_json);
use Mojo::UserAgent;
use OpenAPI::Client;

my $access = decode_json path($ARGV[0])->slurp;
my $agent = Mojo::UserAgent->new(ca => $access->{ca_file}, inactivity_timeout => 60);
my $description = $agent->get("$access->{url}/v1/openapi.json")->result->json;
my $client = OpenAPI::Client->new($description, base_url => $access->{url}, ua => $agent);
die join "\n", @{$client->validator->errors} if @{$client->validator->errors};
$agent->on(start => sub { $_[1]->req->headers->authorization("Bearer $access->{token}") });

STDOUT->autoflush;
while (my $line = <STDIN>) {
  my ($operation_id, $parameters, $body) = @{decode_json $line};
  my $transaction = $client->$operation_id($parameters, $body ? (json => $body) : ());
  my ($request, $response) = ($transaction->req, $transaction->res);
  say encode_json [$request->method, $request->url->path->to_abs_string, 0 + $response->code,
                   $response->json];
}
