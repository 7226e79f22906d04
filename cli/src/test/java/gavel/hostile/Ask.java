package gavel.hostile;

import gavel.protocol.api.Urls;
import java.util.Map;
import java.util.Optional;

/**
 * One request, in no protocol yet.
 *
 * @param operation its name in the OpenAPI file
 * @param body absent in a GET
 */
record Ask(String operation, String address, Map<String, String> headers, Optional<byte[]> body) {
    static Ask get(String address) {
        return new Ask("", address, Map.of("accept", Urls.WIRE_TYPE), Optional.empty());
    }

    Ask posting(byte[] bytes) {
        return new Ask(operation, address, headers, Optional.of(bytes));
    }

    int bytes() {
        return (address + headers).length() + body.map(it -> it.length).orElse(0);
    }

    @Override
    public String toString() {
        return "%.150s (%d), with headers of %s, and a body of %d"
                .formatted(
                        address,
                        address.length(),
                        headers.entrySet().stream()
                                .limit(6)
                                .map(it -> it.getKey() + " " + it.getValue().length())
                                .toList(),
                        body.map(it -> it.length).orElse(0));
    }
}
