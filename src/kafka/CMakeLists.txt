millrace_layer(kafka USES millrace_server rdkafka avro protobuf curl crypto)
