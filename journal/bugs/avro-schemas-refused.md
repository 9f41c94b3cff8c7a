# avro-schemas-refused

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Sound Avro values do not decode if their schema has a flaw that has no bearing on their bytes, and that registries and serializers accept:
a default of the wrong type (Confluent's registry checks those only if told to, and its deserializer never does), a dash in the namespace,
a field's name with a letter such as "å" (Java allows any letter), or a decimal that Avro's specification says to read as plain bytes.
`consume --schema-registry` prints every value of such a schema as raw bytes, and `export` writes rows whose fields are all null, for good.

**Promise.** docs/finding-events.md, "With --schema-registry, consume prints Avro, Protobuf and JSON Schema values as JSON, and export makes columns of their fields."

**Cause:** internal/tools/schemas/avro.go, avroDecoder, parses a writer's schema as strictly as a new one.
The registry here is a stand-in. CONTROL=1 has the same values under schemas without those flaws, and passes.

**Test.** `make cases RUN=avro-schemas-refused` runs `test/cases/avro_schemas_refused.py`, and expects it to fail.
