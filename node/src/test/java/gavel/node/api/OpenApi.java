package gavel.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.Draft;
import io.vertx.json.schema.JsonSchema;
import io.vertx.json.schema.JsonSchemaOptions;
import io.vertx.json.schema.OutputFormat;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.Validator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The OpenAPI file, as tests need it. */
final class OpenApi {
    static final Path FILE = Path.of("src/main/resources/gavel/node/api/openapi.yaml");
    static final String SCHEMAS = "#/components/schemas/";

    record Operation(String id, String method, String path, List<String> requiredQuery, Optional<String> schema) {
        String url(Map<String, Object> values) {
            String url = path;
            for (var value : values.entrySet()) {
                url = url.replace("{" + value.getKey() + "}", value.getValue().toString());
            }
            return requiredQuery.stream()
                    .map(name -> name + "=" + values.get(name))
                    .collect(Collectors.joining("&", url + "?", ""));
        }
    }

    private OpenApi() {}

    static String text() throws IOException {
        return Files.readString(FILE);
    }

    static JsonNode tree() throws IOException {
        return new YAMLMapper().readTree(text());
    }

    static List<Operation> operations() throws IOException {
        List<Operation> operations = new ArrayList<>();
        tree().path("paths")
                .forEachEntry((path, methods) ->
                        methods.forEachEntry((method, operation) -> operations.add(new Operation(
                                operation.path("operationId").asText(),
                                method,
                                path,
                                operation
                                        .path("parameters")
                                        .valueStream()
                                        .filter(parameter ->
                                                parameter.path("in").asText().equals("query")
                                                        && parameter
                                                                .path("required")
                                                                .asBoolean())
                                        .map(parameter -> parameter.path("name").asText())
                                        .toList(),
                                Optional.ofNullable(operation
                                                .path("responses")
                                                .path("200")
                                                .findValue("$ref"))
                                        .map(reference -> reference.asText().substring(SCHEMAS.length()))))));
        return operations;
    }

    /** How a value departs from the named schema. */
    static List<OutputUnit> faults(String schema, JsonObject value) throws IOException {
        JsonObject root = JsonObject.of(
                "$ref",
                SCHEMAS + schema,
                "$defs",
                new JsonObject(tree().at("/components/schemas").toString()));
        OutputUnit verdict = Validator.create(
                        JsonSchema.of(new JsonObject(root.encode().replace(SCHEMAS, "#/$defs/"))),
                        new JsonSchemaOptions()
                                .setDraft(Draft.DRAFT202012)
                                .setBaseUri("urn:gavel")
                                .setOutputFormat(OutputFormat.Basic))
                .validate(value);
        return verdict.getValid() ? List.of() : verdict.getErrors();
    }
}
