millrace_layer(kafka USES millrace_server millrace_publication rdkafka protobuf curl crypto)
