# Crews under faults

## librdkafka and two faults in a row
